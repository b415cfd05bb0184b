/* Holds 128 MiB for 20 s. Each argument is one step. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

enum { TOTAL_BYTES = 128 << 20 };

static void *run_steps(void *steps) {
    static char block[1 << 16] = {1};
    int file = -1;
    for (char **step = steps; *step; step++) {
        pthread_t thread;
        if (!strcmp(*step, "exit-main") && !pthread_create(&thread, NULL, run_steps, step + 1)) pthread_exit(NULL);
        if (!strcmp(*step, "nondumpable")) prctl(PR_SET_DUMPABLE, 0);
        if (!strcmp(*step, "heap")) memset(malloc(TOTAL_BYTES), 1, TOTAL_BYTES);
        if (!strcmp(*step, "memfd")) file = memfd_create("test", 0);
        if (!strcmp(*step, "tmpfile")) file = fileno(tmpfile());
        if (!strcmp(*step, "write"))
            for (int offset = 0; offset < TOTAL_BYTES; offset += sizeof block) write(file, block, sizeof block);
        if (!strcmp(*step, "map")) {
            ftruncate(file, TOTAL_BYTES);
            char *mapping = mmap(NULL, TOTAL_BYTES, PROT_WRITE, MAP_SHARED, file, 0);
            close(file);
            memset(mapping, 1, TOTAL_BYTES);
        }
    }
    sleep(20);
    exit(0);
}

int main(int argc, char **argv) { run_steps(argv + 1); }
