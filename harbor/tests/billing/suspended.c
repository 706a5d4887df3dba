/* Preloaded into a command, it takes a second off the steady clock for each byte of the file SUSPENDED. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat file;
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_MONOTONIC && stat(getenv("SUSPENDED"), &file) == 0) {
        time->tv_sec -= file.st_size;
    }
    return result;
}
