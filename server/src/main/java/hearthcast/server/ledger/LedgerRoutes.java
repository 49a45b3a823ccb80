package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.GroupStanding;
import hearthcast.core.ledger.LedgerEntry;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Records;
import hearthcast.core.ledger.Settlement;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminRequest;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.auth.HomeId;
import hearthcast.raft.Replica;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The calls of the operator and of followers on one replica. Only the leader answers those that read or change the accounts. */
final class LedgerRoutes {
    static final String HEALTH = "/ledger/v1/health";
    static final String BALANCE = "/ledger/v1/balance";
    static final String EXPORT = "/ledger/v2/export";
    static final String PERIODS = "/ledger/v2/periods";
    static final String STANDING = "/ledger/v4/standing";
    static final String CLOSE = "/ledger/v6/close";
    static final String CLAIMS = "/ledger/v6/claims";
    static final String ADOPT = "/ledger/v5/adopt";
    static final String SETTLE = "/ledger/v6/settle";
    static final String ROLL_BACK = "/ledger/v5/roll-back";
    static final String BACKUP = "/ledger/v1/backup";
    static final String SNAPSHOT = "/ledger/v1/snapshot";

    static final int MAX_ADOPT_BYTES = Replica.MAX_COMMAND_BYTES / 2;

    /** Ends the message of a call that only has to wait its turn. */
    static final String BUSY = "other exports or backups are under way";

    private static final String WAITING =
            "receipts wait on their boxes until the restore is settled; `hearthcast ledger reconcile` says what that needs";
    private static final Pattern PERIOD_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    private final Replica replica;
    private final SharedAccounts accounts;
    private final int group;
    private final IntSupplier groups;

    /** @param groups how many the directory lists, or 0 while there is none */
    LedgerRoutes(Replica replica, SharedAccounts accounts, int group, IntSupplier groups) {
        this.group = group;
        this.groups = groups;
        this.replica = replica;
        this.accounts = accounts;
    }

    void register(AdminServer admin) {
        admin.route("GET", HEALTH, Access.SERVER, _ -> report());
        admin.route("GET", BALANCE, Access.ADMIN, this::balance);
        admin.route("GET", EXPORT, Access.ADMIN, this::export);
        admin.route("GET", PERIODS, Access.ADMIN, _ -> AdminReply.json(read(Accounts::periods)));
        admin.route("POST", CLAIMS, Access.SERVER, Replica.MAX_COMMAND_BYTES, this::claims);
        admin.route("POST", CLOSE, Access.ADMIN, this::close);
        admin.route("GET", STANDING, Access.ADMIN, _ -> AdminReply.json(read(Accounts::standing)));
        admin.route("POST", ADOPT, Access.ADMIN, MAX_ADOPT_BYTES, this::adopt);
        admin.route("POST", SETTLE, Access.ADMIN, Replica.MAX_COMMAND_BYTES / 2, this::settle);
        admin.route("POST", ROLL_BACK, Access.ADMIN, this::rollBack);
        admin.health("restore", () -> accounts.with(Accounts::awaitsReconciling) ? WAITING : null);
        admin.route("GET", BACKUP, Access.ADMIN, _ -> backup());
        admin.route("POST", SNAPSHOT, Access.ADMIN, _ -> snapshot());
    }

    static String checkedName(String name) {
        if (!PERIOD_NAME.matcher(name).matches()) {
            throw new BadInput("a period's name is 1 to 64 letters, digits, '.', '_' or '-', such as 2027-01");
        }
        return name;
    }

    private AdminReply report() {
        return AdminReply.json(
                new ReplicaReport(replica.health(), group, groups.getAsInt(), LedgerEntry.TICK_VERSION, 0).toJson());
    }

    private AdminReply balance(AdminRequest request) throws IOException {
        long box = request.number("box");
        if (HomeId.ledgerGroup(box) != group) {
            throw new BadInput("box " + box + " is not in ledger group " + group);
        }
        return AdminReply.json(read(current -> current.balance(box)));
    }

    private AdminReply export(AdminRequest request) throws IOException {
        String name = request.optional("period");
        SharedAccounts.View view = download();
        try {
            if (name == null) {
                return stream(view, out -> BalanceStream.writeTotals(view, out));
            }
            Periods periods = view.preamble().periods();
            int period = kept(periods, name);
            return stream(view, out -> BalanceStream.writePeriod(view, view.preamble(), period, out));
        } catch (BadInput e) {
            view.release();
            throw e;
        }
    }

    private AdminReply backup() throws IOException {
        SharedAccounts.View view = download();
        return stream(view, view::writeTo);
    }

    private SharedAccounts.View download() throws IOException {
        return read(_ -> accounts.download()).orElseThrow(() -> new IOException(BUSY));
    }

    private AdminReply snapshot() {
        var _ = replica.snapshot();
        return AdminReply.empty();
    }

    private AdminReply close(AdminRequest request) throws IOException {
        String name = checkedName(request.query("period"));
        int groups = Math.toIntExact(request.number("groups"));
        int after = Math.toIntExact(request.number("after"));
        Periods.Closed period = new Periods.Closed(name, request.number("at"), groups, request.number("ceiling"));
        GroupStanding now = commit(LedgerEntry.closing(period, request.number("operator-at"), after));
        if (!now.periods().knows(name) && now.periods().open() == Periods.MAX_CLOSED) {
            throw new BadInput("the ledger has closed " + Periods.MAX_CLOSED + " periods, which is its limit");
        }
        return AdminReply.empty();
    }

    /** From a follower's front. An entry that a replica cannot apply would stop all three for good. */
    private AdminReply claims(AdminRequest request) throws IOException {
        if (request.number("group") != group || !LedgerEntry.isClaims(request.body(), group)) {
            throw new BadInput("the body is not a series of claims for ledger group " + group);
        }
        return AdminReply.bytes(await(replica.submit(request.body())));
    }

    private AdminReply settle(AdminRequest request) throws IOException {
        Settlement told = request.json(Settlement.class);
        told.shown().forEach(LedgerRoutes::checkedName);
        told.said().forEach(LedgerRoutes::checkedName);
        return AdminReply.json(commit(LedgerEntry.settling(told)));
    }

    private AdminReply rollBack(AdminRequest request) throws IOException {
        return AdminReply.json(commit(LedgerEntry.rollingBack(Math.toIntExact(request.number("after")))));
    }

    private AdminReply adopt(AdminRequest request) throws IOException {
        int open = Math.toIntExact(request.number("open"));
        try {
            Records closed = Records.decode(ByteBuffer.wrap(request.body()));
            // An entry that a replica cannot apply would stop all three for good.
            IntStream.range(0, closed.size())
                    .mapToObj(record -> new Account(closed, record))
                    .filter(Account::isAccount)
                    .forEach(account -> requireOpen(account, open));
            await(replica.submit(LedgerEntry.adopting(closed, open, Math.toIntExact(request.number("periods")))));
        } catch (BufferUnderflowException e) {
            throw new BadInput("the body is not a series of accounts", e);
        }
        return AdminReply.empty();
    }

    private static void requireOpen(Account account, int period) {
        if (account.isAfter(period)) {
            throw new BadInput("the accounts have credit in a period after their open one");
        }
    }

    private GroupStanding commit(byte[] entry) throws IOException {
        await(replica.submit(entry));
        return read(Accounts::standing);
    }

    private static int kept(Periods periods, String name) {
        int period = periods.find(checkedName(name));
        if (!periods.isKept(period)) {
            throw new BadInput("this ledger group does not hold period " + name);
        }
        return period;
    }

    private static AdminReply stream(SharedAccounts.View view, AdminReply.Body body) {
        return AdminReply.stream("application/octet-stream", out -> {
            try {
                body.writeTo(out);
            } finally {
                view.release();
            }
        });
    }

    /** Sees every credit that was acknowledged before the call. */
    private <T> T read(Function<Accounts, T> query) throws IOException {
        return await(replica.read(() -> accounts.with(query)));
    }

    private static <T> T await(Future<T> future) throws IOException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
