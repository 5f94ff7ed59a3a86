sources:
  - name: shop  # As in [sources.shop].
    tables:
      - name: orders
      - name: customers

models:
  - name: stg_orders
    columns:
      - name: order_id
        data_tests: [unique, not_null]
  - name: fct_orders
    columns:
      - name: region
        data_tests:
          - relationships:
              arguments: { to: ref('targets'), field: region }
