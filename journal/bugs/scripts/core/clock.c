// Preloaded into a node. $SYNC_FAULT.clock has four 64-bit integers, which may change at any time: the nanoseconds by which
// its wall clock is wrong, those by which its monotonic clocks have leapt, and those that its uptime has gained besides; then the error of the clock of a folder.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile int64_t *error;

__attribute__((constructor)) static void map(void) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.clock", getenv("SYNC_FAULT"));
    int fd = open(path, O_RDONLY);
    if ((error = mmap(NULL, 4 * sizeof *error, PROT_READ, MAP_SHARED, fd, 0)) == MAP_FAILED) abort();
    close(fd);
}

static struct timespec shifted(struct timespec time, int64_t by) {
    int64_t nanos = time.tv_nsec + by % 1000000000 + 1000000000;
    return (struct timespec){time.tv_sec + by / 1000000000 + nanos / 1000000000 - 1, nanos % 1000000000};
}

// The kernel's clock has not leapt, so a wait until a monotonic time must be told the true one.
long syscall(long number, ...) {
    static long (*call)(long, ...);
    if (!call) call = dlsym(RTLD_NEXT, "syscall");
    long words[6];
    va_list rest;
    va_start(rest, number);
    for (int i = 0; i < 6; i++) words[i] = va_arg(rest, long);
    va_end(rest);
    struct timespec deadline;
    if (number == SYS_futex && (int)(words[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && words[3] && error) {
        deadline = shifted(*(struct timespec *)words[3], -error[1]);
        words[3] = (long)&deadline;
    }
    return call(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, (long)clock, time);
    if (error && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) *time = shifted(*time, error[0]);
    if (error && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME)) *time = shifted(*time, error[1]);
    if (error && clock == CLOCK_BOOTTIME) *time = shifted(*time, error[2]);
    return result;
}

// The node reads CLOCK_BOOTTIME straight from the vDSO, so this process's own copy of that is pointed here too (x86-64).
__attribute__((constructor)) static void cover_vdso(void) {
    unsigned char *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    unsigned long from = 0, to = 0;
    char line[512];
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps)) if (__builtin_strstr(line, "[vdso]")) sscanf(line, "%lx-%lx", &from, &to);
    fclose(maps);
    if (!entry || mprotect((void *)from, to - from, PROT_READ | PROT_WRITE | PROT_EXEC)) { perror("vdso"); abort(); }
    void *target = clock_gettime;
    entry[0] = 0x48, entry[1] = 0xb8, __builtin_memcpy(entry + 2, &target, 8), entry[10] = 0xff, entry[11] = 0xe0;
}

int statx(int fd, const char *path, int flags, unsigned mask, struct statx *found) {
    int result = syscall(SYS_statx, (long)fd, path, (long)flags, (long)mask, found);
    if (error && !result && flags & AT_EMPTY_PATH && S_ISDIR(found->stx_mode)) found->stx_mtime.tv_sec += error[3] / 1000000000;
    return result;
}
