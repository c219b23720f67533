package org.tidewater.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import org.tidewater.cli.audit.AuditCommand;
import org.tidewater.cli.client.AcceptCommand;
import org.tidewater.cli.client.AdviceCommand;
import org.tidewater.cli.client.AliasCommand;
import org.tidewater.cli.client.AllegementsCommand;
import org.tidewater.cli.client.AmendCommand;
import org.tidewater.cli.client.BalancesCommand;
import org.tidewater.cli.client.CancelCommand;
import org.tidewater.cli.client.ChangesCommand;
import org.tidewater.cli.client.ClaimCommand;
import org.tidewater.cli.client.CounterpartyCommand;
import org.tidewater.cli.client.CredentialCommand;
import org.tidewater.cli.client.FinishedCommand;
import org.tidewater.cli.client.FollowCommand;
import org.tidewater.cli.client.HoldCommand;
import org.tidewater.cli.client.HoldingsCommand;
import org.tidewater.cli.client.InstructCommand;
import org.tidewater.cli.client.InstructionsCommand;
import org.tidewater.cli.client.IssueCommand;
import org.tidewater.cli.client.LoadCommand;
import org.tidewater.cli.client.LocksCommand;
import org.tidewater.cli.client.LookupCommand;
import org.tidewater.cli.client.LostCommand;
import org.tidewater.cli.client.MoveCommand;
import org.tidewater.cli.client.NewProfileCommand;
import org.tidewater.cli.client.OpenCommand;
import org.tidewater.cli.client.PendingCommand;
import org.tidewater.cli.client.PrioritiseCommand;
import org.tidewater.cli.client.ReallocateCommand;
import org.tidewater.cli.client.RedeemCommand;
import org.tidewater.cli.client.ReleaseCommand;
import org.tidewater.cli.client.SendCommand;
import org.tidewater.cli.client.StatementCommand;
import org.tidewater.cli.client.TransferCommand;
import org.tidewater.cli.client.UnmatchedCommand;
import org.tidewater.cli.client.WhoAmICommand;
import org.tidewater.cli.corporate.CorporateActionCommand;
import org.tidewater.cli.demo.DemoCommand;
import org.tidewater.cli.leave.CloseChildCommand;
import org.tidewater.cli.leave.LeaveCommand;
import org.tidewater.cli.membership.AdmitCommand;
import org.tidewater.cli.membership.CertificateCommand;
import org.tidewater.cli.membership.IntroduceCommand;
import org.tidewater.cli.membership.JoinCommand;
import org.tidewater.cli.membership.PeersCommand;
import org.tidewater.cli.membership.RecoverCommand;
import org.tidewater.cli.membership.ReplaceCommand;
import org.tidewater.cli.network.DownCommand;
import org.tidewater.cli.network.HostCommand;
import org.tidewater.cli.network.KeeperCommand;
import org.tidewater.cli.network.NodeCommand;
import org.tidewater.cli.network.ProvisionCommand;
import org.tidewater.cli.network.StatusCommand;
import org.tidewater.cli.network.UpCommand;
import org.tidewater.cli.operate.BackupCommand;
import org.tidewater.cli.operate.ClearAlarmsCommand;
import org.tidewater.cli.operate.ConditionCommand;
import org.tidewater.cli.operate.DrainCommand;
import org.tidewater.cli.operate.ExcuseCommand;
import org.tidewater.cli.operate.HandOverCommand;
import org.tidewater.cli.operate.LimitsCommand;
import org.tidewater.cli.operate.NextStepCommand;
import org.tidewater.cli.operate.PartialsCommand;
import org.tidewater.cli.operate.PauseCommand;
import org.tidewater.cli.operate.RebuildCommand;
import org.tidewater.cli.operate.RequireTotalsCommand;
import org.tidewater.cli.operate.RestartCommand;
import org.tidewater.cli.operate.RestoreCommand;
import org.tidewater.cli.operate.ResumeCommand;
import org.tidewater.cli.operate.StageCommand;
import org.tidewater.cli.operate.SuspendCommand;
import org.tidewater.cli.operate.SuspenseCommand;
import org.tidewater.cli.operate.UpgradeCommand;
import org.tidewater.cli.operate.VouchCommand;
import org.tidewater.cli.oversight.ActionsCommand;
import org.tidewater.cli.oversight.ApprovalsCommand;
import org.tidewater.cli.oversight.DecideCommand;
import org.tidewater.cli.oversight.FourEyesCommand;
import org.tidewater.cli.release.PackageCommand;
import org.tidewater.cli.rulebook.CalendarCommand;
import org.tidewater.cli.rulebook.FailsCommand;
import org.tidewater.cli.rulebook.InstrumentsCommand;
import org.tidewater.cli.rulebook.TolerancesCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.UsageMessageSpec;

/** Every command, under the headings that {@code --help} shows. */
final class Commands {
  private static final int HELP_WIDTH = 100;

  private record Group(String heading, List<Class<?>> commands) implements CommandGroup {}

  private static final List<Group> GROUPS =
      List.of(
          new Group(
              "Try it on this machine",
              List.of(DemoCommand.class, UpCommand.class, StatusCommand.class, DownCommand.class)),
          new Group(
              "Instruct",
              List.of(
                  OpenCommand.class,
                  InstructCommand.class,
                  TransferCommand.class,
                  MoveCommand.class,
                  LoadCommand.class,
                  IssueCommand.class,
                  RedeemCommand.class)),
          new Group(
              "Match trades by name",
              List.of(
                  CounterpartyCommand.class,
                  UnmatchedCommand.class,
                  AllegementsCommand.class,
                  AcceptCommand.class,
                  AmendCommand.class)),
          new Group(
              "Follow and control instructions",
              List.of(
                  LookupCommand.class,
                  InstructionsCommand.class,
                  FollowCommand.class,
                  ChangesCommand.class,
                  HoldCommand.class,
                  ReleaseCommand.class,
                  ReallocateCommand.class,
                  PrioritiseCommand.class,
                  CancelCommand.class,
                  SendCommand.class,
                  AdviceCommand.class)),
          new Group(
              "Approve, and see who did what",
              List.of(
                  FourEyesCommand.class,
                  ApprovalsCommand.class,
                  DecideCommand.Approve.class,
                  DecideCommand.Reject.class,
                  ActionsCommand.class,
                  FailsCommand.class,
                  CalendarCommand.class,
                  InstrumentsCommand.class,
                  TolerancesCommand.class)),
          new Group("Pay dividends and coupons", List.of(CorporateActionCommand.class)),
          new Group(
              "Read the books",
              List.of(
                  BalancesCommand.class,
                  LocksCommand.class,
                  FinishedCommand.class,
                  StatementCommand.class,
                  HoldingsCommand.class,
                  PendingCommand.class,
                  AliasCommand.class,
                  WhoAmICommand.class)),
          new Group(
              "Run a ledger, as its operator",
              List.of(
                  CredentialCommand.class,
                  ConditionCommand.class,
                  LimitsCommand.class,
                  PauseCommand.class,
                  PartialsCommand.class,
                  HandOverCommand.class,
                  RestartCommand.class,
                  SuspendCommand.class,
                  DrainCommand.class,
                  ResumeCommand.class,
                  BackupCommand.class,
                  AuditCommand.class,
                  ClearAlarmsCommand.class,
                  RequireTotalsCommand.class)),
          new Group(
              "After a disaster",
              List.of(
                  NextStepCommand.class,
                  RecoverCommand.class,
                  RestoreCommand.class,
                  RebuildCommand.class,
                  ExcuseCommand.class,
                  VouchCommand.class,
                  SuspenseCommand.class,
                  ClaimCommand.class,
                  LostCommand.class,
                  NewProfileCommand.class)),
          new Group(
              "Change who is in the network, as an operator",
              List.of(
                  IntroduceCommand.class,
                  JoinCommand.class,
                  AdmitCommand.class,
                  LeaveCommand.class,
                  CloseChildCommand.class,
                  ReplaceCommand.class,
                  CertificateCommand.class,
                  PeersCommand.class)),
          new Group(
              "Install",
              List.of(
                  PackageCommand.class,
                  ProvisionCommand.class,
                  HostCommand.class,
                  UpgradeCommand.class,
                  StageCommand.class,
                  NodeCommand.class,
                  KeeperCommand.class)));

  private Commands() {}

  static CommandLine addTo(CommandLine root) {
    List<CommandGroup> groups = new ArrayList<>(GROUPS);
    ServiceLoader.load(CommandGroup.class).forEach(groups::add);
    root.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
    root.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, _ -> list(groups));
    groups.forEach(group -> group.commands().forEach(root::addSubcommand));
    return root.setUsageHelpWidth(HELP_WIDTH);
  }

  private static String list(List<CommandGroup> groups) {
    int width =
        groups.stream()
            .flatMap(group -> group.commands().stream())
            .mapToInt(type -> type.getAnnotation(Command.class).name().length())
            .max()
            .orElseThrow();
    StringBuilder text = new StringBuilder();
    for (CommandGroup group : groups) {
      text.append("%n%s:%n".formatted(group.heading()));
      for (Class<?> type : group.commands()) {
        Command command = type.getAnnotation(Command.class);
        String name = command.name() + " ".repeat(width - command.name().length());
        text.append("  %s  %s%n".formatted(name, command.description()[0]));
      }
    }
    return text.toString();
  }
}
