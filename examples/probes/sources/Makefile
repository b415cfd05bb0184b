target: source
	cat source > target
