package hearthcast.client.directory;

import hearthcast.client.directory.TitleTree.Bare;
import hearthcast.client.directory.TitleTree.Folded;
import hearthcast.client.directory.TitleTree.Fork;
import hearthcast.client.directory.TitleTree.Leaf;

/** A {@link TitleTree} as it is sent and stored: each node's kind, then its content, low children first. */
final class TreeCodec {
    private static final int BARE = 0;
    private static final int OPEN = 1;
    private static final int FOLDED = 2;

    /** Only on a home's disk, since no signature covers what is stale. */
    private static final int FOLDED_OVER_STALE = 3;

    /** Says which nodes to write out. The others are folded. */
    interface Choice {
        boolean opens(TitleTree node, int place);
    }

    private TreeCodec() {}

    static void write(TitleTree tree, Choice choice, Packer out) {
        write(tree, TitleTree.TOP, choice, out);
    }

    static TitleTree readSent(Unpacker in) throws Rejected {
        return read(in, TitleTree.TOP, false, in.number());
    }

    static TitleTree readStored(Unpacker in) throws Rejected {
        return read(in, TitleTree.TOP, true, in.number());
    }

    /** How many bytes more a node takes open than folded, at most. */
    static int costOfOpening(TitleTree node) {
        return switch (node) {
            case Leaf leaf -> Short.BYTES + leaf.packed.length - TitleTree.HASH_BYTES;
            case Fork fork when fork.low.held > 0 && fork.high.held > 0 -> 2 + TitleTree.HASH_BYTES;
            default -> 2;
        };
    }

    private static void write(TitleTree node, int place, Choice choice, Packer out) {
        switch (node) {
            case Bare _ -> out.number(BARE);
            case Leaf leaf when choice.opens(node, place) -> out.number(OPEN).sized(leaf.packed);
            case Fork fork
            when choice.opens(node, place) -> {
                out.number(OPEN);
                write(fork.low, 2 * place, choice, out);
                write(fork.high, 2 * place + 1, choice, out);
            }
            case Folded _
            when node.held > 0 -> {
                out.number(FOLDED_OVER_STALE).raw(node.hash);
                write(node.orStale(), place, choice, out);
            }
            default -> out.number(FOLDED).raw(node.hash);
        }
    }

    private static TitleTree read(Unpacker in, int place, boolean isStored, long kind) throws Rejected {
        if (kind == BARE) {
            return Bare.RANGE;
        } else if (kind == FOLDED) {
            return new Folded(in.raw(TitleTree.HASH_BYTES), null);
        } else if (kind == OPEN && place >= TitleTree.FIRST_LEAF) {
            return new Leaf(in.sized(), 0);
        } else if (kind == OPEN) {
            return TitleTree.fork(
                    read(in, 2 * place, isStored, in.number()), read(in, 2 * place + 1, isStored, in.number()), 0);
        } else if (kind == FOLDED_OVER_STALE && isStored) {
            byte[] hash = in.raw(TitleTree.HASH_BYTES);
            if (in.number() == OPEN) {
                return new Folded(hash, read(in, place, true, OPEN));
            }
        }
        throw new Rejected("its titles cannot be read");
    }
}
