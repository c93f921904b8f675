// Preloaded into a node, this gives the files under $FAULTY_FOLDER a disk that does what $FAULTY_ORDERS says.
// See `faulty_disk.rs`.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static char order_for(int fd) {
    const char *folder = getenv("FAULTY_FOLDER");
    char link[32], path[4096] = "", order = 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, folder, strlen(folder)) != 0) return 0;
    int orders = open(getenv("FAULTY_ORDERS"), O_RDONLY);
    if (orders < 0) return 0;
    if (read(orders, &order, 1) != 1) order = 0;
    close(orders);
    return order;
}

static int fail(int error) {
    errno = error;
    return -1;
}

// Whether this sync is the one that $FAULTY_SYNC counts to. The file $FAULTY_ORDERS is then deleted, to show that it was reached.
static int is_doomed(void) {
    static _Atomic int syncs;
    const char *doomed = getenv("FAULTY_SYNC");
    return doomed && ++syncs == atoi(doomed) && unlink(getenv("FAULTY_ORDERS")) == 0;
}

int fdatasync(int fd) {
    if (is_doomed()) return fail(EIO);
    while (order_for(fd) == 'h') usleep(1000);
    char order = order_for(fd);
    if (order == 's') usleep(150000);
    return order == 'b' ? fail(EIO) : syscall(SYS_fdatasync, fd);
}

int fsync(int fd) {
    return is_doomed() || order_for(fd) == 'n' ? fail(EIO) : syscall(SYS_fsync, fd);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    return order_for(fd) == 'f' ? fail(ENOSPC) : syscall(SYS_pwrite64, fd, bytes, count, offset);
}
