package org.tidewater.simulator.world;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import org.tidewater.replica.port.Disk;

/** One process's view of a drive. The process may die at any call. */
final class MountedDisk implements Disk {
  private final Drive drive;
  private final HostProcess process;
  private final Trace trace;

  MountedDisk(Drive drive, HostProcess process, Trace trace) {
    this.drive = drive;
    this.process = process;
    this.trace = trace;
  }

  @Override
  public List<String> list() throws IOException {
    operate(CrashPoint.ANY);
    return drive.list();
  }

  @Override
  public Disk.File open(String name) throws IOException {
    operate(CrashPoint.ANY);
    return new OpenFile(drive.open(name));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    operate(CrashPoint.ANY);
    if (!drive.rename(from, to)) {
      throw new NoSuchFileException(from);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    operate(CrashPoint.ANY);
    drive.delete(name);
  }

  @Override
  public void syncNames() throws IOException {
    operate(CrashPoint.ANY);
    drive.syncNames();
  }

  private void operate(CrashPoint operation) throws IOException {
    if (!process.survives(operation)) {
      throw new IOException("the process is dead");
    }
  }

  private final class OpenFile implements Disk.File {
    private final StoredFile file;

    OpenFile(StoredFile file) {
      this.file = file;
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
      operate(CrashPoint.ANY);
      return file.read(Math.toIntExact(offset), length);
    }

    @Override
    public void write(long offset, ByteBuffer buffer) throws IOException {
      operate(CrashPoint.ANY);
      byte[] bytes = new byte[buffer.remaining()];
      buffer.get(bytes);
      trace.absorb(bytes);
      if (drive.isFull()) {
        file.write(Math.toIntExact(offset), Arrays.copyOf(bytes, bytes.length / 2));
        process.expectHalt();
        throw new IOException("no space left on device");
      }
      file.write(Math.toIntExact(offset), bytes);
    }

    @Override
    public void sync() throws IOException {
      operate(CrashPoint.SYNC);
      file.sync();
      process.waitForSync();
    }

    @Override
    public void close() {}
  }
}
