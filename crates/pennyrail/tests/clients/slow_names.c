// Preloaded into a program, this makes every name take just over 5 s to resolve, as when the first name server is down.
// Each has the addresses 127.0.0.2 and 127.0.0.1, in that order.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    usleep(5200000);
    int error = real("127.0.0.2", service, hints, found);
    if (error) return error;
    while (*found) found = &(*found)->ai_next;
    return real("127.0.0.1", service, hints, found);
}
