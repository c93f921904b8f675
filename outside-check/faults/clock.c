// Preloaded into a node. Its wall clock is wrong by the nanoseconds in $SYNC_FAULT.clock, a 64-bit integer that may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*real)(clockid_t, struct timespec *);
static volatile int64_t *error;

__attribute__((constructor)) static void map(void) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.clock", getenv("SYNC_FAULT"));
    int fd = open(path, O_RDONLY);
    if ((error = mmap(NULL, sizeof *error, PROT_READ, MAP_SHARED, fd, 0)) == MAP_FAILED) abort();
    close(fd);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (error && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t wrong = time->tv_sec * 1000000000 + time->tv_nsec + *error;
        *time = (struct timespec){wrong / 1000000000, wrong % 1000000000};
    }
    return result;
}
