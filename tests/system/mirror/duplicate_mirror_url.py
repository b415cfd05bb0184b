#!/usr/bin/env python3
"""Promise: M5 ("Sources and accepted outputs have three copies").
Trigger: an amendment lists one of the three mirrors twice.
Expected: it is refused, as `network create` refuses a repeated URL, or each output still gets three copies.
Got: it is logged without a warning. About half of the later outputs have two copies, and every mirror is healthy.
CONTROL=1 only reorders the mirrors.
"""
from collections import Counter
from operator_network import *

network = Network()
urls = [network.get_url(f"mirror-{number}") for number in ((3, 2, 1) if IS_CONTROL else (1, 2, 3, 3))]
result = network.amend_charter(lambda charter: charter["services"].update(mirror_urls=urls), check=False)
if result.returncode:
    exit_with(0 if result.returncode in (2, 3) else 2, f"the amendment was not logged: {summarize_result(result)}")
network.publish([create_package(f"package-{index}") for index in range(30)])
count_copies = lambda: Counter(Counter(path.name for path in Path("network").glob("mirror-*/data/blobs/*/*")).values())
has_three_copies = wait_until(lambda: count_copies()[3] >= 30, 20)
exit_with(0 if has_three_copies else 1, f"outputs by number of copies: {dict(count_copies())}; health: {[network.fetch_health(name)[0] for name in network.list_nodes('mirror')]}")
