#!/bin/bash
# Prints the time, random values and the host's identity, as a shell script sees them.
date +%s.%N
echo "$EPOCHREALTIME $RANDOM $SRANDOM"
od -An -N16 -tx8 /dev/urandom
shuf -i 1-1000000 -n 1
mktemp --dry-run
uname -a
id
nproc
ulimit -a
cat /proc/{cpuinfo,meminfo,uptime,version,self/mountinfo,sys/kernel/random/uuid}
mkdir directory
touch directory/{c,a,d,b}
find directory -printf '%p %T@\n'
tar -c directory | gzip | sha256sum
