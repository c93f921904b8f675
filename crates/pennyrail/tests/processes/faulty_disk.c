// Preloaded into a node, this gives the files under $FAULTY_FOLDER a disk that does what $FAULTY_ORDERS says.
// See `faulty_disk.rs`.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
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

// Whether this call is the one that the variable counts to. The file $FAULTY_ORDERS is then deleted, to show that it was reached.
static int is_counted_by(const char *variable) {
    static _Atomic int calls;
    const char *doomed = getenv(variable);
    return doomed && ++calls == atoi(doomed) && syscall(SYS_unlinkat, AT_FDCWD, getenv("FAULTY_ORDERS"), 0) == 0;
}

static int is_doomed(void) {
    if (is_counted_by("FAULTY_KILL")) raise(SIGKILL);
    return is_counted_by("FAULTY_SYNC");
}

// $FAULTY_WRITE counts writes to files, and changes of names.
#define CHANGE(...) (is_counted_by("FAULTY_WRITE") ? fail(ENOSPC) : syscall(__VA_ARGS__))

ssize_t write(int fd, const void *bytes, size_t count) {
    return getenv("FAULTY_WRITE") && order_for(fd) ? CHANGE(SYS_write, fd, bytes, count) : syscall(SYS_write, fd, bytes, count);
}

static _Atomic int notices = -1;

// The archive changes names by system calls of its own, which no library can replace. So seccomp hands each to this thread.
static void *judge_changes_of_names(void *unused) {
    while (notices < 0) usleep(100);
    for (;;) {
        struct seccomp_notif call = {0};
        if (ioctl(notices, SECCOMP_IOCTL_NOTIF_RECV, &call) < 0) continue;
        struct seccomp_notif_resp answer = {.id = call.id};
        // An archive makes and deletes a random number of the first, and even a full disk says that a folder exists.
        const char *name = (const char *)call.data.args[1];
        int is_spared = (call.data.nr == SYS_unlinkat && strstr(name, "original#")) ||
                        (call.data.nr == SYS_mkdirat && faccessat(call.data.args[0], name, F_OK, 0) == 0);
        if (!is_spared && is_counted_by("FAULTY_WRITE")) answer.error = -ENOSPC;
        else answer.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
        ioctl(notices, SECCOMP_IOCTL_NOTIF_SEND, &answer);
    }
    return unused;
}

#define HAND_OVER(call) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)

__attribute__((constructor)) static void watch_names(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        HAND_OVER(SYS_mkdirat), HAND_OVER(SYS_renameat), HAND_OVER(SYS_renameat2), HAND_OVER(SYS_linkat), HAND_OVER(SYS_unlinkat),
#ifdef SYS_mkdir
        HAND_OVER(SYS_mkdir), HAND_OVER(SYS_rename), HAND_OVER(SYS_unlink),
#endif
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    pthread_t judge;
    if (!getenv("FAULTY_WRITE")) return;
    if (pthread_create(&judge, NULL, judge_changes_of_names, NULL) || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)) abort();
    if ((notices = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program)) < 0) abort();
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
    return order_for(fd) == 'f' ? fail(ENOSPC) : CHANGE(SYS_pwrite64, fd, bytes, count, offset);
}
