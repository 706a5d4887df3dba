/* Preloaded into a process, it moves the wall clock by the milliseconds in the file STEP_FILE. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* A replica doubts a leap of over a second, so a step ahead is made in strides, one at each look. */
#define STRIDE_MS 300

static volatile long long *step_ms;
static __thread long long made_ms;

__attribute__((constructor)) static void map(void) {
    step_ms = mmap(NULL, sizeof *step_ms, PROT_READ, MAP_SHARED, open(getenv("STEP_FILE"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && step_ms) {
        made_ms = *step_ms < made_ms + STRIDE_MS ? *step_ms : made_ms + STRIDE_MS;
        long long ns = time->tv_sec * 1000000000LL + time->tv_nsec + made_ms * 1000000;
        time->tv_sec = ns / 1000000000;
        time->tv_nsec = ns % 1000000000;
    }
    return result;
}
