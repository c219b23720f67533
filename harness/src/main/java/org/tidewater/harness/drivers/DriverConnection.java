package org.tidewater.harness.drivers;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The connection between the lead and one driver. Any thread may send, and one reads. */
final class DriverConnection implements Closeable {
  /** "TWD" and the protocol's version. */
  private static final int GREETING = 0x5457_4401;

  private static final int GREETING_MILLIS = 10_000;
  private static final int BUFFER_BYTES = 1 << 16;

  /** What is sent within this time shares a packet. */
  private static final long FLUSH_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final DriverMessage[] SIGNALS = DriverMessage.values();

  interface Fields {
    void writeTo(DataOutputStream out) throws IOException;
  }

  final DataInputStream in;
  private final DataOutputStream out;
  private final Socket socket;

  /** Closes the socket unless the other end speaks this protocol. */
  DriverConnection(Socket socket) throws IOException {
    this.socket = socket;
    try {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      socket.setSoTimeout(GREETING_MILLIS);
      in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
      out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
      out.writeInt(GREETING);
      out.flush();
      if (in.readInt() != GREETING) {
        throw new IOException("the other end runs another release");
      }
      socket.setSoTimeout(0);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
    Thread.ofPlatform().daemon().name("line-flush").start(this::keepFlushing);
  }

  void send(DriverMessage signal) {
    send(signal, _ -> {});
  }

  /** If the connection has failed, that is for its reader to report. */
  synchronized void send(DriverMessage signal, Fields fields) {
    try {
      write(out, signal);
      fields.writeTo(out);
    } catch (IOException _) {
      close();
    }
  }

  synchronized void flush() {
    try {
      out.flush();
    } catch (IOException _) {
      close();
    }
  }

  DriverMessage next() throws IOException {
    int code = in.read();
    if (code >= 0) {
      return oneOf(SIGNALS, code);
    }
    throw new IOException("the connection ended");
  }

  /** Both ends have the same enums, as the greeting shows. */
  @SuppressWarnings("EnumOrdinal")
  static void write(DataOutputStream out, Enum<?> choice) throws IOException {
    out.writeByte(choice.ordinal());
  }

  <T> T read(T[] choices) throws IOException {
    return oneOf(choices, in.readUnsignedByte());
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException _) {
      // Nothing more was to be said on it.
    }
  }

  private static <T> T oneOf(T[] choices, int code) throws IOException {
    if (code >= choices.length) {
      throw new IOException("the other end sent the unknown code " + code);
    }
    return choices[code];
  }

  private void keepFlushing() {
    while (!socket.isClosed()) {
      LockSupport.parkNanos(FLUSH_NANOS);
      flush();
    }
  }
}
