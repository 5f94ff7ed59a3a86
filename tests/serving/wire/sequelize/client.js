// Reads the view `freight` with Sequelize's default options. The argument is the gateway's URL.
const assert = require("node:assert");
const { DataTypes, Op, Sequelize } = require("sequelize");

async function readFreight(url) {
  const sequelize = new Sequelize(url, { logging: false });
  const columns = { order_id: { type: DataTypes.BIGINT, primaryKey: true }, amount: DataTypes.DECIMAL, tier: DataTypes.TEXT };
  const Freight = sequelize.define("freight", columns, { freezeTableName: true, timestamps: false });
  const where = { tier: "gold", amount: { [Op.gt]: 1 } };
  const rows = await Freight.findAll({ where, order: ["order_id"], limit: 1, raw: true });
  assert.deepStrictEqual(rows, [{ order_id: "3", amount: "3.75", tier: "gold" }]);
  assert.strictEqual(await sequelize.transaction((transaction) => Freight.count({ transaction })), 1000);
  const description = await sequelize.getQueryInterface().describeTable("freight");
  assert.strictEqual(description.day.type, "DATE");
  await sequelize.close();
}

readFreight(process.argv[2]);
