package hearthcast.client.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.FolderLock;
import hearthcast.common.tls.Tls;
import hearthcast.common.toml.Table;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster's configuration and keys. It follows rotations of keys while it is open. Thread-safe. */
public final class ClusterDir {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterDir.class);
    private static final String SPEC = "cluster.toml";
    private static final String JOIN = "join.json";
    private static final String DRAFT = ".init";
    private static final String DATA = "data";
    private static final String PAYOUTS = "payouts";
    private static final String KEYS = "keys";
    private static final String MASTER_KEY = "master.key";
    private static final String ADMIN_TOKEN = "admin.token";
    private static final String ADMIN_HASH = "admin.sha256";

    private final Path path;
    private final ClusterSpec spec;
    private final JoinFile join;
    private final KeyFolder keys;
    private final TrustStore trust;

    // Guarded by this.
    private @Nullable Tls member;
    private Trust.@Nullable Numbered memberIssuer;
    private List<Trust.Numbered> memberAccepts = List.of();

    private ClusterDir(Path path) {
        this.path = path;
        this.spec = ClusterFile.read(path.resolve(SPEC));
        this.join = JoinFile.read(path.resolve(JOIN));
        this.keys = new KeyFolder(path.resolve(KEYS));
        this.trust = new TrustStore(join);
        trust.onChange(this::followTrust);
    }

    public static boolean exists(Path path) {
        return Files.exists(path.resolve(JOIN));
    }

    public static ClusterDir open(Path path) {
        if (Files.isDirectory(path) && !Files.isExecutable(path)) {
            throw new BadInput(path + ": permission denied");
        }
        if (!exists(path)) {
            throw new BadInput(path + " is not a cluster folder: it has no " + JOIN + "; `hearthcast init` makes one");
        }
        return new ClusterDir(path);
    }

    public static String randomToken() {
        return HexFormat.of().formatHex(KeyFolder.randomSecret());
    }

    public static Key randomKey() {
        return key(KeyFolder.randomSecret());
    }

    public Path path() {
        return path;
    }

    /** As the file was when this was opened. Control holds the version in force. */
    public ClusterSpec spec() {
        return spec;
    }

    /** As the file is now, unless it cannot be used, as in the middle of an edit. */
    public ClusterSpec specNow() {
        try {
            return ClusterFile.read(specFile());
        } catch (BadInput _) {
            return spec;
        }
    }

    /** The same for the token in {@code join.json}. */
    public String enrolmentTokenNow() {
        try {
            return JoinFile.readUnchecked(joinFile()).enrolmentToken();
        } catch (BadInput _) {
            return join.enrolmentToken();
        }
    }

    /** What a command that has run for a while rewrites {@code join.json} from, so that it undoes no other's change. */
    public JoinFile joinNow() {
        return JoinFile.read(joinFile()).with(trust.now());
    }

    public Path specFile() {
        return path.resolve(SPEC);
    }

    public Path dataDir(Server server) {
        return dataDir(path, server);
    }

    public Path payoutsDir() {
        return path.resolve(PAYOUTS);
    }

    public Path joinFile() {
        return path.resolve(JOIN);
    }

    /** As the file was when this was opened, with every rotation learned since. */
    public JoinFile join() {
        return join.with(trust.now());
    }

    public TrustStore trust() {
        return trust;
    }

    public KeyFolder keys() {
        return keys;
    }

    /** Takes up a join file or a certificate that has been copied here since. */
    public void reload() {
        try {
            trust.learn(JoinFile.readUnchecked(joinFile()).rotations());
        } catch (BadInput | IllegalArgumentException e) {
            LOG.debug("Passing over {}, which may be half copied: {}", joinFile(), e.getMessage());
        }
        followTrust();
    }

    public UUID clusterId() {
        return join.cluster();
    }

    /** When {@code init} made the cluster, or 0 if that is not known. */
    public long foundedMs() {
        return join.foundedMs();
    }

    /** A server's side of mutual TLS. */
    public synchronized Tls tls() {
        Trust now = trust.now();
        Trust.Numbered issuer = keys.bestHeld(KeyKind.CERTIFICATE, now);
        if (member == null) {
            member = keys.tls(issuer, now.authorities());
            memberIssuer = issuer;
        } else if (!issuer.equals(memberIssuer) && keys.holds(KeyKind.CERTIFICATE, issuer)) {
            member.replaceWith(keys.tls(issuer, now.authorities()));
            memberIssuer = issuer;
        } else if (!now.accepted(KeyKind.CERTIFICATE).equals(memberAccepts)) {
            member.replaceWith(new Tls(
                    member.keyManager(), Tls.anonymous(now.authorities()).trustManager()));
        }
        memberAccepts = now.accepted(KeyKind.CERTIFICATE);
        return member;
    }

    public String adminToken() {
        return keys.read(ADMIN_TOKEN, text -> text);
    }

    public boolean hasAdminToken() {
        return Files.exists(path.resolve(KEYS).resolve(ADMIN_TOKEN));
    }

    public AdminToken.Hashes adminHashes() {
        return keys.read(ADMIN_HASH, AdminToken.Hashes::parse);
    }

    /** Changes only this folder. Returns the file that servers need. */
    public Path replaceAdminToken() {
        try {
            writeAdminToken(keys, KeyFolder.randomSecret());
            return path.resolve(KEYS).resolve(ADMIN_HASH);
        } catch (IOException e) {
            throw unwritable(path, e);
        }
    }

    public PrivateKey manifestSigningKey() {
        return signingKey(KeyKind.MANIFEST);
    }

    public PrivateKey directorySigningKey() {
        return signingKey(KeyKind.DIRECTORY);
    }

    /** The master key of epoch 0. Later ones are known only to control and the servers' caches. */
    public Key initialMasterKey() {
        return keys.read(MASTER_KEY, text -> key(KeyFolder.secret(text)));
    }

    public Keyring initialKeyring() {
        return new Keyring(Map.of(0, initialMasterKey()), 0, Set.of());
    }

    /** Everything is made in a locked draft folder and then moved in, so an attempt that is cut short can be repeated. */
    public static ClusterDir create(
            Path path,
            String toml,
            Function<String, byte[]> secrets,
            Function<UUID, BiConsumer<Server, Path>> createReplica) {
        ClusterSpec spec = ClusterFile.parse(SPEC, toml);
        if (finishCreating(path) && Table.load(path.resolve(SPEC)).equals(toml)) {
            return new ClusterDir(path);
        }
        requireUnused(path);
        Path specFile = path.resolve(SPEC);
        if (Files.exists(specFile) && !Table.load(specFile).equals(toml)) {
            throw new BadInput(specFile + " exists, and is never replaced; to make that cluster, use `init --config "
                    + specFile + "`");
        }
        Path draft = path.resolve(DRAFT);
        try (FolderLock _ = FolderLock.take(draft)) {
            requireUnused(path);
            Files.deleteIfExists(draft.resolve(JOIN));
            UUID id = UUID.nameUUIDFromBytes(secrets.apply("id"));
            DurableFiles.deleteTree(draft.resolve(KEYS));
            DurableFiles.deleteTree(draft.resolve(DATA));
            KeyFolder keys = new KeyFolder(draft.resolve(KEYS));
            HexFormat hex = HexFormat.of();
            DurableFiles.write(draft.resolve(SPEC), toml.getBytes(UTF_8));
            keys.write(MASTER_KEY, hex.formatHex(secrets.apply("master")));
            writeAdminToken(keys, secrets.apply("admin"));
            for (Server each : spec.servers()) {
                if (each.role().isReplicated()) {
                    createReplica.apply(id).accept(each, dataDir(draft, each));
                }
            }
            JoinFile join = new JoinFile(
                    JoinFile.FORMAT,
                    id,
                    keys.make(id, KeyKind.CERTIFICATE, 0, secrets),
                    keys.make(id, KeyKind.DIRECTORY, 0, secrets),
                    keys.make(id, KeyKind.MANIFEST, 0, secrets),
                    EnrolmentToken.stamped(0, hex.formatHex(secrets.apply("enrolment"))),
                    JoinFile.controls(spec),
                    JoinFile.directories(spec),
                    spec.regionNames(),
                    List.of(),
                    System.currentTimeMillis());
            keys.tidy(join.trust());
            join.write(draft.resolve(JOIN));
            moveIn(path);
        } catch (IOException e) {
            throw unwritable(path, e);
        }
        discard(draft);
        return new ClusterDir(path);
    }

    /** Moves a complete draft in, and says whether there was one. Until the join file is there the folder is not a cluster. */
    public static boolean finishCreating(Path path) {
        Path draft = path.resolve(DRAFT);
        if (!exists(draft) || exists(path)) {
            return false;
        }
        try (FolderLock _ = FolderLock.take(draft)) {
            moveIn(path);
        } catch (IOException e) {
            throw unwritable(path, e);
        }
        discard(draft);
        return true;
    }

    private static void moveIn(Path path) throws IOException {
        Path draft = path.resolve(DRAFT);
        for (String name : List.of(KEYS, DATA, SPEC, JOIN)) {
            if (Files.exists(draft.resolve(name)) && !(name.equals(SPEC) && Files.exists(path.resolve(SPEC)))) {
                DurableFiles.rename(draft.resolve(name), path.resolve(name));
            }
        }
    }

    /** Only once it is unlocked, since NFS and FUSE keep an open file under another name. What is left of it does no harm. */
    private static void discard(Path draft) {
        try {
            DurableFiles.deleteTree(draft);
        } catch (IOException e) {
            LOG.warn("Cannot delete {}, which is no longer needed: {}", draft, e.toString());
        }
    }

    private static void requireUnused(Path path) {
        if (Stream.of(JOIN, KEYS, DATA, PAYOUTS).map(path::resolve).anyMatch(Files::exists)) {
            throw new BadInput(path + " already has a cluster's keys or data, and init never replaces those");
        }
    }

    private static void writeAdminToken(KeyFolder keys, byte[] secret) throws IOException {
        String token = AdminToken.from(secret);
        keys.write(ADMIN_TOKEN, token);
        keys.write(ADMIN_HASH, AdminToken.hashes(token));
    }

    private static BadInput unwritable(Path path, IOException cause) {
        return new BadInput("cannot write the cluster folder " + path + ": " + cause, cause);
    }

    private static Path dataDir(Path path, Server server) {
        return path.resolve(DATA).resolve(server.name());
    }

    private PrivateKey signingKey(KeyKind kind) {
        return keys.signingKey(kind, keys.bestHeld(kind, trust.now()));
    }

    private synchronized void followTrust() {
        if (member != null) {
            tls();
        }
    }

    private static Key key(byte[] secret) {
        ByteBuffer words = ByteBuffer.wrap(secret);
        return new Key(words.getLong(), words.getLong());
    }
}
