// Preloaded into a node. While $SYNC_FAULT.slow exists, it takes a second to create each file of the archive.
// It leaves $SYNC_FAULT.hit, which shows that the fault landed.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *file, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.slow", getenv("SYNC_FAULT"));
    if (flags & O_CREAT && strstr(file, "/archive/") && !access(path, F_OK)) {
        snprintf(path, sizeof path, "%s.hit", getenv("SYNC_FAULT"));
        close(creat(path, 0666));
        sleep(1);
    }
    return syscall(SYS_openat, AT_FDCWD, file, flags, mode);
}
