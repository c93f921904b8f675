// Preloaded into a node. Its syncs fail while $SYNC_FAULT.fail exists, wait while $SYNC_FAULT.hang does,
// and take 40 ms while $SYNC_FAULT.drag does.
// It leaves $SYNC_FAULT.hit, which shows that the fault landed.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int ordered(const char *fault) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.%s", getenv("SYNC_FAULT"), fault);
    if (access(path, F_OK)) return 0;
    snprintf(path, sizeof path, "%s.hit", getenv("SYNC_FAULT"));
    close(creat(path, 0666));
    return 1;
}

static int faulty(long call, int fd) {
    while (ordered("hang")) usleep(20000);
    if (ordered("drag")) usleep(40000);
    if (ordered("fail")) return errno = EIO, -1;
    return syscall(call, fd);
}

int fsync(int fd) { return faulty(SYS_fsync, fd); }
int fdatasync(int fd) { return faulty(SYS_fdatasync, fd); }
