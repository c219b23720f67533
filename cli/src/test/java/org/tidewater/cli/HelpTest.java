package org.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.cli.live.CommandRun;

class HelpTest {
  @Test
  void eachCommandHasItsNameApartAndAWholeSentence() {
    String help = CommandRun.of(List.of("--help")).out();

    assertThat(Tidewater.commandLine().getSubcommands().keySet())
        .hasSizeGreaterThan(50)
        .allSatisfy(name -> assertThat(help).containsPattern("(?m)^  " + name + "  +[A-Z].*\\.$"));
  }
}
