package org.tidewater.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.replica.port.ThreadTime;

class ProcessorTimeTest {
  @TempDir Path folder;

  @Test
  void itFollowsTheShareOfWantedTimeThatWasStolen() throws IOException {
    ProcessorTime time = new ProcessorTime(count(7_000, 9_000, 8_000));

    count(7_300, 9_400, 8_300);
    assertThat(time.stolenPercent(4_999)).isZero();
    assertThat(time.stolenPercent(5_000)).isEqualTo(25);
    count(7_600, 9_800, 8_600);
    assertThat(time.stolenPercent(10_000)).isEqualTo(37);
    count(8_200, 10_200, 8_600);
    assertThat(time.stolenPercent(15_000)).isEqualTo(18);
  }

  @Test
  void anIdleMachineLosesLittle() throws IOException {
    ProcessorTime time = new ProcessorTime(count(0, 0, 0));

    count(10, 980, 10);

    assertThat(time.stolenPercent(5_000)).isEqualTo(2);
  }

  @Test
  void aSystemThatDoesNotCountLosesNothing() {
    assertThat(new ProcessorTime(folder.resolve("absent")).stolenPercent(60_000)).isZero();
  }

  @Test
  void itFollowsHowBusyTheMachineIsWithinASecondOrTwo() throws IOException {
    ProcessorTime time = new ProcessorTime(count(7_000, 9_000, 0));

    count(7_060, 9_010, 30);
    assertThat(time.busyPercent(499)).isZero();
    assertThat(time.busyPercent(500)).isEqualTo(30);
    count(7_120, 9_020, 60);
    assertThat(time.busyPercent(1_000)).isEqualTo(50);
    count(7_160, 9_380, 60);
    assertThat(time.busyPercent(3_000)).isEqualTo(10);
    assertThat(new ProcessorTime(folder.resolve("absent")).busyPercent(60_000)).isZero();
  }

  @Test
  void onlyTheProcessorsThatItMayUseCount() throws IOException {
    String lines = "cpu 0 0 0 0 0 0 0 0\ncpu0 %d 0 0 0 0 0 0 0\ncpu1 0 0 0 %<d 0 0 0 0\n";
    lines += "cpu2 %<d 0 0 0 0 0 0 0\ncpu3 %<d 0 0 0 0 0 0 0\ncpu4 0 0 0 %<d 0 0 0 0\nintr 1\n";
    write("stat", lines.formatted(0));
    write("self/status", "Name:\tjava\nCpus_allowed_list:\t0,2-4\n");
    ProcessorTime time = new ProcessorTime(folder);

    write("stat", lines.formatted(150));

    assertThat(time.busyPercent(1_500)).isEqualTo(75);
  }

  @Test
  void aLoopThatAlwaysWantsAProcessorIsFullOnAnIdleMachine() throws IOException {
    ProcessorTime time = new ProcessorTime(count(0, 0, 0));

    count(10, 990, 0);
    write("thread-self/schedstat", "900000000 450000000 7\n");

    assertThat(time.fullPercent(1_500)).isEqualTo(90);
    assertThat(time.busyPercent(1_500)).isEqualTo(1);
  }

  @Test
  void aThreadIsDeniedItsWaitsAndItsShareOfWhatIsStolen() throws IOException {
    ProcessorTime time = new ProcessorTime(count(0, 0, 0));

    count(100, 50, 50);
    write("thread-self/schedstat", "200000000 150000000 7\n");

    assertThat(time.threadTime(499)).isEqualTo(ThreadTime.NONE);
    assertThat(time.threadTime(500)).isEqualTo(new ThreadTime(500, 200_000, 250_000));
  }

  private Path count(long used, long idle, long stolen) throws IOException {
    write(
        "stat",
        "cpu  %d 0 0 %d 0 0 0 %d 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n".formatted(used, idle, stolen));
    return folder;
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(folder.resolve(file).getParent());
    Files.writeString(folder.resolve(file), text);
  }
}
