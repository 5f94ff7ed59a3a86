import java.math.BigDecimal;
import java.sql.*;
import java.util.ArrayList;
import java.util.List;

/** Uses the gateway as a BI tool does. Arguments: the JDBC URL, and a query that never ends. */
public class JdbcClient {
    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            checkMetadata(connection);
            checkPreparedStatement(connection);
            checkTimeout(connection, arguments[1]);
            checkFetchSize(connection);
        }
    }

    static void checkMetadata(Connection connection) throws SQLException {
        DatabaseMetaData metadata = connection.getMetaData();
        assertEqual("public", connection.getSchema());
        assertEqual(true, connection.isValid(10));
        assertEqual(Connection.TRANSACTION_REPEATABLE_READ, connection.getTransactionIsolation());
        assertEqual(63, metadata.getMaxColumnNameLength());
        assertEqual(false, metadata.getSQLKeywords().isEmpty());
        assertEqual(List.of("crossfeed"), readRows(metadata.getCatalogs(), "TABLE_CAT"));
        assertEqual(true, readRows(metadata.getSchemas(), "TABLE_SCHEM").contains("public"));
        assertEqual(true, readRows(metadata.getTypeInfo(), "TYPE_NAME").contains("int8"));
        assertEqual(
            List.of("public freight TABLE"),
            readRows(metadata.getTables(null, "%", "fr%", new String[] {"TABLE", "VIEW"}),
                "TABLE_SCHEM", "TABLE_NAME", "TABLE_TYPE"));
        assertEqual(
            List.of("order_id -5 int8 0", "amount 2 numeric 2", "tier 12 text 0", "day 91 date 0"),
            readRows(metadata.getColumns(null, "public", "freight", "%"),
                "COLUMN_NAME", "DATA_TYPE", "TYPE_NAME", "DECIMAL_DIGITS"));
        assertEqual("2003", readRows(metadata.getColumns(null, null, "Odd%", "select"), "DATA_TYPE").get(0));
        assertEmpty(metadata.getPrimaryKeys(null, "public", "freight"));
        assertEmpty(metadata.getImportedKeys(null, "public", "freight"));
        assertEmpty(metadata.getExportedKeys(null, "public", "freight"));
        assertEmpty(metadata.getIndexInfo(null, "public", "freight", false, true));
        assertEmpty(metadata.getBestRowIdentifier(null, "public", "freight", 0, true));
        assertEmpty(metadata.getProcedures(null, "public", "%"));
        assertEmpty(metadata.getFunctions(null, "public", "%"));
        assertEqual(List.of("freight"), readRows(metadata.getUDTs(null, "public", "f%", null), "TYPE_NAME"));
        assertEqual(true,
            readRows(metadata.getTablePrivileges(null, "public", "freight"), "PRIVILEGE").contains("SELECT"));
    }

    static void checkPreparedStatement(Connection connection) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(
            "SELECT *, ARRAY['a', NULL] AS tags, ?::timestamptz AS instant FROM freight "
            + "WHERE order_id = ? AND day = ? AND amount >= ? AND tier = ANY(?)");
        assertEqual(6, statement.getMetaData().getColumnCount());
        Timestamp instant = new Timestamp(1719835200250L);
        // The driver switches to a named statement and binary results at the fifth execution.
        for (int execution = 0; execution < 8; execution++) {
            statement.setTimestamp(1, instant);
            statement.setLong(2, 3);
            statement.setDate(3, Date.valueOf("2024-01-04"));
            statement.setBigDecimal(4, new BigDecimal("3.75"));
            statement.setArray(5, connection.createArrayOf("text", new String[] {"gold"}));
            ResultSet rows = statement.executeQuery();
            assertEqual(true, rows.next());
            assertEqual(new BigDecimal("3.75"), rows.getObject("amount"));
            assertEqual(Date.valueOf("2024-01-04"), rows.getObject("day"));
            assertEqual(instant, rows.getObject("instant"));
            assertEqual("a", ((String[]) rows.getArray("tags").getArray())[0]);
            assertEqual("numeric", rows.getMetaData().getColumnTypeName(2));
            assertEqual(12, rows.getMetaData().getPrecision(2));
        }
    }

    static void checkTimeout(Connection connection, String endlessQuery) throws SQLException {
        Statement statement = connection.createStatement();
        statement.setQueryTimeout(1);
        try {
            statement.executeQuery(endlessQuery);
            throw new AssertionError("the query was not canceled");
        } catch (SQLException error) {
            assertEqual("57014", error.getSQLState());
        }
    }

    static void checkFetchSize(Connection connection) throws SQLException {
        connection.setReadOnly(true);
        connection.setAutoCommit(false);
        Statement statement = connection.createStatement();
        statement.setFetchSize(1000);
        ResultSet rows = statement.executeQuery("SELECT order_id FROM freight, generate_series(1, 300)");
        assertEqual(true, rows.next());
        assertEqual(List.of("1"), readRows(
            connection.createStatement().executeQuery("SELECT version FROM crossfeed.views LIMIT 1"), "version"));
        assertEqual(299999, readRows(rows, "order_id").size());
        connection.commit();
    }

    static List<String> readRows(ResultSet rows, String... columnNames) throws SQLException {
        List<String> lines = new ArrayList<>();
        while (rows.next()) {
            List<String> values = new ArrayList<>();
            for (String name : columnNames) {
                values.add(rows.getString(name));
            }
            lines.add(String.join(" ", values));
        }
        return lines;
    }

    static void assertEmpty(ResultSet rows) throws SQLException {
        assertEqual(false, rows.next());
    }

    static void assertEqual(Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("expected " + expected + ", got " + actual);
        }
    }
}
