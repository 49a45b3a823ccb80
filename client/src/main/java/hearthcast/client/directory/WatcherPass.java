package hearthcast.client.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import java.util.function.ToLongFunction;
import org.agrona.concurrent.UnsafeBuffer;

/** Shows that an enrolled home asks to be told of changes. Places are few, and commands wait for those who have one. */
public record WatcherPass(long name, long home, long epoch, long seal) {
    /** The parameter that shows that a poll has a pass. */
    public static final String SEAL = "seal";

    public static WatcherPass of(long name, Credentials me) {
        return new WatcherPass(name, me.id(), me.epoch(), sealOf(name, new Mac().use(me.key())));
    }

    public static WatcherPass read(ToLongFunction<String> query) {
        return new WatcherPass(
                query.applyAsLong(ExcerptReply.WATCHER),
                query.applyAsLong("home"),
                query.applyAsLong("epoch"),
                query.applyAsLong(SEAL));
    }

    public String inQuery() {
        return "&" + ExcerptReply.WATCHER + "=" + name + "&home=" + home + "&epoch=" + epoch + "&" + SEAL + "=" + seal;
    }

    public boolean isValid(Keyring keyring) {
        Mac mac = new Mac();
        return mac.useHomeKey(keyring, Math.floorMod(epoch, Keyring.EPOCHS), home)
                && sealOf(name, mac) == seal
                && !keyring.isRevoked(home);
    }

    /** The route's name keeps it apart from other seals. */
    private static long sealOf(long name, Mac mac) {
        byte[] text = (ExcerptReply.WATCH + name).getBytes(UTF_8);
        return mac.of(new UnsafeBuffer(text), text.length);
    }
}
