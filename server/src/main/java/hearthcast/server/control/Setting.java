package hearthcast.server.control;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.directory.DirectoryStamps;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.ServerSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A setting that the last command decides, whatever was restored since. A new one needs only a line in {@link #ALL}.
 *
 * @param name of its {@link Mark}, and so stored. The older ones are named as in {@link ControlRestore#changed}.
 * @param command gives it a stamp even if it had that value, since another copy may not. So does any command that changes it.
 */
record Setting<T>(
        String name,
        Class<? extends Command> command,
        Function<ServerSettings, T> get,
        BiFunction<ServerSettings, T, ServerSettings> set) {
    static final Setting<ClusterSpec> SERVERS =
            new Setting<>("spec", Command.Reshape.class, ServerSettings::spec, ServerSettings::with);

    /** It is set together with the shares, by {@link SettingsMerge}. */
    static final Setting<Long> CAP = new Setting<>(
            "cap", Command.SetCap.class, settings -> settings.cap().bytesPerS(), (settings, _) -> settings);

    static final Setting<String> DEFAULT_FALLBACK = new Setting<>(
            "defaultFallback",
            Command.SetDefaultFallback.class,
            ServerSettings::defaultFallback,
            ServerSettings::withDefaultFallback);

    static final List<Setting<?>> ALL = List.of(
            SERVERS,
            CAP,
            DEFAULT_FALLBACK,
            new Setting<>(
                    "peerUpload",
                    Command.SetPeerUpload.class,
                    ServerSettings::peerUpload,
                    ServerSettings::withPeerUpload),
            new Setting<>("isps", Command.SetIsps.class, ServerSettings::isps, ServerSettings::withIsps),
            new Setting<>(
                    "tokenKey", Command.SetTokenKey.class, ServerSettings::tokenKey, ServerSettings::withTokenKey),
            new Setting<>(
                    "tokensOnly",
                    Command.SetTokensOnly.class,
                    ServerSettings::tokensOnly,
                    ServerSettings::withTokensOnly),
            new Setting<>(
                    "fillHours", Command.SetFillHours.class, ServerSettings::fillHours, ServerSettings::withFillHours),
            new Setting<>(
                    "fillBytesPerS",
                    Command.SetFillBudget.class,
                    ServerSettings::fillBytesPerS,
                    ServerSettings::withFillBytesPerS),
            new Setting<>("leftOutPpm", Command.LeaveOut.class, ServerSettings::leftOutPpm, ServerSettings::leavingOut),
            new Setting<>(
                    "keys",
                    Command.SetEnrolmentToken.class,
                    settings -> settings.keys().enrolmentTokenHash(),
                    (settings, hash) -> SettingsRules.apply(settings, new Command.SetEnrolmentToken(hash), 0)));

    /** The settings after a command, with its stamp on all that it has set. */
    static ServerSettings stamped(ServerSettings before, ServerSettings after, Command.OfSettings command, long stamp) {
        DirectoryStamps stamps = after.stamps().orElseThrow();
        Map<String, Mark> marks = new HashMap<>(stamps.marks());
        ALL.stream()
                .filter(setting -> setting.command.isInstance(command)
                        || !setting.get.apply(before).equals(setting.get.apply(after)))
                .forEach(setting -> marks.put(setting.name, new Mark(stamp)));
        DrainStamps.stamp(before, after, command, stamp, marks);
        KeyStamps.stamp(before.keys(), after.keys(), command, stamp, marks);
        return after.with(stamps.withMarks(marks));
    }

    long stampIn(ServerSettings settings) {
        return settings.stamps().map(stamps -> stamps.of(name)).orElse(0L);
    }

    ServerSettings copy(ServerSettings from, ServerSettings to) {
        return set.apply(to, get.apply(from));
    }
}
