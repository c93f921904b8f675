// snapshot PID: stands in for a hypervisor. The process must be stopped. The first line of input saves its memory and registers, and the second puts them back (x86-64).
#define _GNU_SOURCE
#include <dirent.h>
#include <elf.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>
int pid, mem, pagemap, tids[256], count, saved, maps;
struct { int tid; struct user_regs_struct regs; char fp[16384]; struct iovec io; } threads[256];
struct { unsigned long from, to; char *copy; } map[4096];
char *path(char *name) { static char text[99]; sprintf(text, "/proc/%d/%s", pid, name); return text; }
void fail(char *why) { puts(why); exit(1); }
void attach() {
    DIR *dir = opendir(path("task")); count = 0;
    for (struct dirent *it; (it = readdir(dir));) if (atoi(it->d_name)) {
        int tid = tids[count++] = atoi(it->d_name);
        if (ptrace(PTRACE_SEIZE, tid, 0, 0)) fail("ptrace is refused");
        ptrace(PTRACE_INTERRUPT, tid, 0, 0); waitpid(tid, 0, __WALL);
    }
}
void detach() { for (int i = 0; i < count; i++) ptrace(PTRACE_DETACH, tids[i], 0, 0); puts("ok"); fflush(stdout); }
unsigned long *pages(int m) { long n = (map[m].to - map[m].from) / 512; unsigned long *all = malloc(n); pread(pagemap, all, n, map[m].from / 512); return all; }
int main(int argc, char **argv) {
    char line[999], mode[9]; unsigned long *had[4096];
    pid = atoi(argv[1]); mem = open(path("mem"), O_RDWR); pagemap = open(path("pagemap"), O_RDONLY);
    fgets(line, 999, stdin); attach(); saved = count;
    for (int i = 0; i < count; i++) {
        threads[i].tid = tids[i]; threads[i].io = (struct iovec){threads[i].fp, 16384};
        ptrace(PTRACE_GETREGS, tids[i], 0, &threads[i].regs); ptrace(PTRACE_GETREGSET, tids[i], NT_X86_XSTATE, &threads[i].io);
        struct user_regs_struct *r = &threads[i].regs;
        if ((long)r->orig_rax >= 0 && (long)r->rax <= -512 && (long)r->rax >= -516) r->rax = -EINTR;
        r->orig_rax = -1;
    }
    for (FILE *f = fopen(path("maps"), "r"); fgets(line, 999, f);) {
        sscanf(line, "%lx-%lx %s", &map[maps].from, &map[maps].to, mode);
        if (mode[1] != 'w' || mode[2] == 'x') continue;
        int m = maps++; had[m] = pages(m);
        map[m].copy = mmap(0, map[m].to - map[m].from, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
        for (long at = 0; at < map[m].to - map[m].from; at += 4096) if (had[m][at / 4096] >> 62 || strchr(line, '/')) pread(mem, map[m].copy + at, 4096, map[m].from + at);
    }
    detach();
    if (!fgets(line, 999, stdin)) return 0;
    attach();
    if (count != saved) fail("its threads have changed");
    for (int i = 0; i < count; i++) if (tids[i] != threads[i].tid) fail("its threads have changed");
    for (int m = 0; m < maps; m++) {
        unsigned long *has = pages(m);
        for (long at = 0; at < map[m].to - map[m].from; at += 4096)
            if ((had[m][at / 4096] | has[at / 4096]) >> 62 && pwrite(mem, map[m].copy + at, 4096, map[m].from + at) != 4096) fail("its mappings have changed");
    }
    for (int i = 0; i < count; i++) { ptrace(PTRACE_SETREGS, tids[i], 0, &threads[i].regs); ptrace(PTRACE_SETREGSET, tids[i], NT_X86_XSTATE, &threads[i].io); }
    detach();
}
