# Jobs that poll for a slow one while others write files, and then an archive of everything.
PARTS := $(addprefix part-,$(shell seq 12))
COMPUTE = awk 'BEGIN { for (i = 0; i < $(1); i++) sum += i; print sum }'

archive.tar: slow by-shell by-grep by-python $(PARTS)
	tar -cf $@ $^

by-shell:
	until [ -f slow ]; do sleep 1; done; date +%s.%N > $@

by-grep:
	until grep -qs . slow; do sleep 0.05; done
	date +%s.%N > $@

by-python:
	python3 -c 'import itertools, os, time; end = time.time() + 600; \
	  any(time.time() > end or os.path.exists("slow") or time.sleep(0.1) for _ in itertools.count())'
	date +%s.%N > $@

slow:
	$(call COMPUTE,6e7) > slow.tmp; mv slow.tmp $@

part-%:
	$(call COMPUTE,$*e6) > $@; echo end >> $@; sed -i s/end/last/ $@
