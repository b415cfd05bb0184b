"""Prints the time, random values and the host's identity, as Python sees them."""

import datetime
import getpass
import multiprocessing
import os
import random
import tempfile
import time
import uuid

print(time.time_ns(), datetime.datetime.now(datetime.UTC))
print(random.random(), uuid.uuid4(), os.urandom(8).hex(), hash("text"), set("abcdefgh"), id(object()))
with tempfile.NamedTemporaryFile() as temporary_file:
    print(temporary_file.name, os.stat(temporary_file.name).st_mtime_ns)
print(os.uname(), getpass.getuser(), multiprocessing.cpu_count(), os.sched_getaffinity(0))
