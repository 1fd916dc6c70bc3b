"""Makes a folder behave, for one command, like a network share.

A write succeeds before the server has seen it, and `syncfs` never reaches the server. So a server that is full says
so at a file's sync or at its close, and a faulty one says nothing.
"""

import os
import subprocess
from pathlib import Path

from shims import build_shim

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int loses(int file, const char* moment) {
  char link[64], path[4096] = "";
  struct stat status;
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return strcmp(getenv("SHARE_FAILS_AT"), moment) == 0 && fstat(file, &status) == 0 && S_ISREG(status.st_mode) &&
         (fcntl(file, F_GETFL) & O_ACCMODE) != O_RDONLY && readlink(link, path, sizeof path - 1) > 0 &&
         fnmatch(getenv("SHARE_LOSES"), path, 0) == 0 && ftruncate(file, status.st_size / 2) == 0;
}

static void note(const char* call, const struct stat* status) {
  const int log = open(getenv("SHARE_LOG"), O_WRONLY | O_APPEND);
  dprintf(log, "%s %lu %ld %ld\n", call, status->st_ino, status->st_mtim.tv_sec, status->st_mtim.tv_nsec);
  syscall(SYS_close, log);
}

int syncfs(int file) {
  return 0;
}

int fsync(int file) {
  struct stat status;
  if (loses(file, "sync")) {
    errno = ENOSPC;
    return -1;
  }
  fstat(file, &status);
  note("sync", &status);
  return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
  return fsync(file);
}

int close(int file) {
  loses(file, "never");
  const int lost = loses(file, "close"), result = syscall(SYS_close, file);
  errno = lost ? ENOSPC : errno;
  return lost ? -1 : result;
}

int rename(const char* from, const char* to) {
  struct stat status;
  if (lstat(from, &status) == 0) {
    note("rename", &status);
  }
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

int remove(const char* path) {
  struct stat status;
  if (lstat(path, &status) != 0) {
    return -1;
  }
  note("remove", &status);
  return S_ISDIR(status.st_mode) ? rmdir(path) : unlink(path);
}
"""


class Share:
    def __init__(self, program, scratch):
        self.folder = scratch.resolve() / "share"
        self.folder.mkdir()
        self._program, self._log, self._shim = program, scratch / "calls.log", build_shim(SOURCE, scratch)

    def run(self, *words, loses="", fails_at="", stdout=subprocess.PIPE):
        """The server keeps only half of each file that matches `loses`, and tells at "sync", "close" or "never"."""
        self._log.write_text("")
        settings = {"SHARE_LOSES": f"{self.folder}/{loses}", "SHARE_FAILS_AT": fails_at, "SHARE_LOG": str(self._log)}
        environment = os.environ | settings | {"LD_PRELOAD": str(self._shim)}
        command = [str(word) for word in (self._program.path, *words)]
        return subprocess.run(command, env=environment, stdout=stdout, stderr=subprocess.PIPE, text=True, check=False)

    def synced_after_the_last_rename(self):
        """Their inodes."""
        calls = self._log.read_text().rpartition("rename")[2].splitlines()[1:]
        return {int(inode) for call, inode, *_ in map(str.split, calls) if call == "sync"}

    def unsynced(self, paths, before_removing=frozenset()):
        """Those that the last command did not sync as they are now, by its end or before it removed such an inode."""
        synced = set()
        for call, *numbers in map(str.split, self._log.read_text().splitlines()):
            inode, seconds, nanoseconds = map(int, numbers)
            if call == "remove" and inode in before_removing:
                break
            if call == "sync":
                synced.add((inode, seconds * 10**9 + nanoseconds))
        else:
            assert not before_removing, "no removal was seen"
        return [path for path in paths if (Path(path).stat().st_ino, Path(path).stat().st_mtime_ns) not in synced]
