package hearthcast.box.cli;

import hearthcast.daemon.cli.CommandTree;
import java.util.List;

/** The program in the box's own archive. */
public final class BoxMain {
    private BoxMain() {}

    public static void main(String[] args) {
        System.exit(CommandTree.run(List.of(BoxCommand.class), args));
    }
}
