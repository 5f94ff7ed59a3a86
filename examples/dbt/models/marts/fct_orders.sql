with orders as (select * from {{ ref('stg_orders') }})

select orders.order_id, orders.amount, customers.region
from orders
join {{ ref('stg_customers') }} as customers using (customer_id)
