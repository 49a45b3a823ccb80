package hearthcast.server.control;

import hearthcast.client.directory.ServerSettings;
import java.util.Set;

/**
 * Replays what 0.6.0 and earlier did about restores, which is part of what their log entries mean. A replica must reach the very
 * state that they did, since servers know a directory by its version. Nothing here runs once control gives {@link DirectoryStamps}.
 */
record OldRestores(Losses losses) {
    /** Returns the settings after it. */
    ServerSettings apply(Command.OldRecall command, ServerSettings settings, CatalogEditor catalog, long version) {
        OldNotes notes = new OldNotes(losses);
        OldCatalogRecall titles = new OldCatalogRecall(catalog);
        switch (command) {
            case Command.TakeIn(long seen, ServerSettings theirs) -> {
                return OldGaps.merged(settings, notes.sparing(theirs, settings), seen, version);
            }
            case Command.TakeInAwaited(long seen, ServerSettings theirs) -> {
                ServerSettings merged = OldGaps.merged(settings, notes.sparing(theirs, settings), seen, version);
                return notes.itemised(merged.with(merged.keys().stillRetiring(settings.keys())), theirs, settings);
            }
            case Command.Refresh theirs -> titles.apply(notes.sparing(theirs));
            case Command.TakeListing theirs ->
                titles.apply(
                        notes.sparing(theirs, id -> catalog.page(id).titles().containsKey(id)));
            default -> titles.apply(command);
        }
        return settings;
    }

    /** Notes in each restore what a command has set. */
    ServerSettings noted(ServerSettings before, ServerSettings after, Command.OfSettings command) {
        return OldGaps.noted(before, after, losses.unheard().isEmpty() ? Set.of() : OldGaps.setBy(command));
    }
}
